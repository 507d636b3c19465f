//go:build integration

package report

import (
	"bytes"
	"context"
	"flag"
	"image"
	"image/png"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/rebuild"
)

var keep = flag.String("keep", "", "a folder in which to keep the pages, screenshots and prints")

// browse has headless Chromium do one thing with a page, and returns what it
// printed and the stem of the files' names.
func browse(t *testing.T, page string, action func(stem string) string) (stdout []byte, stem string) {
	t.Helper()
	if stem = filepath.Join(*keep, t.Name()); *keep == "" {
		stem = filepath.Join(t.TempDir(), "page")
	}
	if err := os.WriteFile(stem+".html", []byte(page), 0o644); err != nil {
		t.Fatal(err)
	}
	args := []string{"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--hide-scrollbars", "--no-pdf-header-footer", "--window-size=1100,1900",
		"--user-data-dir=" + t.TempDir(), action(stem), "file://" + stem + ".html"}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // it refuses to start as root otherwise
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	stdout, err := exec.CommandContext(ctx, "chromium", args...).Output()
	if err != nil {
		t.Fatalf("running chromium, which must be on the PATH: %v", err)
	}
	return stdout, stem
}

func TestBrowserRunsNothingFromAReport(t *testing.T) {
	// Without the page's own policy, so that the escaping alone has to hold.
	unguarded := func(page string) string { return strings.Replace(page, "Content-Security-Policy", "none", 1) }
	pwned := func(page string) (ran, parsed bool) {
		dom, _ := browse(t, page, func(string) string { return "--dump-dom" })
		if !bytes.Contains(dom, []byte("How to check it yourself")) {
			t.Fatal("the page did not load")
		}
		return bytes.Contains(dom, []byte("<title>pwned<")), bytes.Contains(dom, []byte(`<b class="pwned"`))
	}
	for _, page := range []string{render(t, poisoned()), render(t, poisoned(), poisoned())} {
		if ran, parsed := pwned(unguarded(page)); ran || parsed {
			t.Fatal("text from the report became markup")
		}
	}
	// And without the escaping, so that the policy alone has to.
	injected := strings.Replace(render(t, intact("web-1")), "<main>", "<main>"+attack, 1)
	if ran, _ := pwned(injected); ran {
		t.Fatal("the page's policy lets scripts run")
	}
	if ran, parsed := pwned(unguarded(injected)); !ran || !parsed {
		t.Fatal("the attack does not work even on an unprotected page")
	}
}

// colours lists the tones that a row of pixels passes through.
func colours(img image.Image, y int) string {
	var tones []byte
	for x := range img.Bounds().Dx() {
		r, g, b, _ := img.At(x, y).RGBA()
		tone := map[[3]uint32]byte{{0x8f, 0xcd, 0xb3}: 'P', {0xb3, 0x26, 0x1e}: 'M', {0x3f, 0x76, 0xc6}: 'O', {0x6b, 0x3f, 0xa0}: 'S'}[[3]uint32{r >> 8, g >> 8, b >> 8}]
		if tone != 0 && !bytes.HasSuffix(tones, []byte{tone}) {
			tones = append(tones, tone)
		}
	}
	return string(tones)
}

// drawsABar reports whether the page of a report has a row of pixels with the given tones.
func drawsABar(t *testing.T, r *rebuild.Report, tones string) bool {
	_, stem := browse(t, render(t, r), func(stem string) string { return "--screenshot=" + stem + ".png" })
	file, err := os.ReadFile(stem + ".png")
	if err != nil {
		t.Fatal(err)
	}
	img, err := png.Decode(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	for y := range img.Bounds().Dy() {
		if colours(img, y) == tones {
			return true
		}
	}
	return false
}

func TestBrowserDrawsTheTimeline(t *testing.T) {
	if !drawsABar(t, damaged("web-1"), "PMPMPO") {
		t.Fatal("no bar shows proven, missing, proven, one altered entry, proven and open")
	}
}

func TestBrowserDrawsAStop(t *testing.T) {
	if !drawsABar(t, silenced("web-1"), "PSPSP") {
		t.Fatal("no bar shows a stop and a note about an input between proven stretches")
	}
}

func TestBrowserPrintsAThousandHosts(t *testing.T) {
	reports := fleet(1000)
	_, stem := browse(t, render(t, reports...), func(stem string) string { return "--print-to-pdf=" + stem + ".pdf" })
	out, err := exec.Command("pdftotext", "-layout", stem+".pdf", "-").Output()
	if err != nil {
		t.Fatalf("running pdftotext, which must be on the PATH: %v", err)
	}
	printed := string(out)
	for _, r := range reports {
		if strings.Count(printed, r.Host) < 2 {
			t.Fatalf("%s is missing from the list of hosts or of hashes", r.Host)
		}
	}
	if whole, pages := strings.Count(printed, reports[0].Output.SHA256), strings.Count(printed, "\f"); whole != len(reports) || pages > 50 {
		t.Fatalf("%d hashes are printed whole, on %d pages", whole, pages)
	}
}
