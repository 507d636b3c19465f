package durable

import (
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

// OpenPrivate is os.OpenFile. If it creates the file, only its user may read it.
// With os.O_CREATE, the flag has to have os.O_EXCL or os.O_TRUNC.
//
// Windows ignores a Unix mode, and gives a new file the rights of its folder. So the file
// gets its own access list as it is created: whoever had opened it before a change could go on reading.
func OpenPrivate(name string, flag int) (*os.File, error) {
	if flag&os.O_CREATE == 0 {
		return os.OpenFile(name, flag, 0)
	}
	disposition := uint32(windows.CREATE_ALWAYS)
	if flag&os.O_EXCL != 0 {
		disposition = windows.CREATE_NEW
	}
	handle, err := createForUser(name, disposition)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: name, Err: err}
	}
	return os.NewFile(uintptr(handle), name), nil
}

func createForUser(name string, disposition uint32) (windows.Handle, error) {
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return 0, err
	}
	// P inherits nothing from the folder, and the one entry allows the user everything.
	rights, err := windows.SecurityDescriptorFromString("D:P(A;;FA;;;" + user.User.Sid.String() + ")")
	if err != nil {
		return 0, err
	}
	path, err := windows.UTF16PtrFromString(name)
	if err != nil {
		return 0, err
	}
	attributes := windows.SecurityAttributes{SecurityDescriptor: rights}
	attributes.Length = uint32(unsafe.Sizeof(attributes))
	return windows.CreateFile(path, windows.GENERIC_READ|windows.GENERIC_WRITE, windows.FILE_SHARE_READ|windows.FILE_SHARE_WRITE,
		&attributes, disposition, windows.FILE_ATTRIBUTE_NORMAL, 0)
}
