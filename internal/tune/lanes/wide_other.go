//go:build !amd64

package lanes

var hasWide = false

func compress(*wideState, *[width]*[block]byte, uint16) {
	panic("lanes: this processor has no AVX-512")
}
