package identity

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
	"filippo.io/age/armor"
)

// With a passphrase, the file of keys is its usual text in age's armored format, so that age itself can open it.
// It keeps its name. So one rename changes the passphrase, and no crash leaves a clear copy beside the encrypted one.

// AskPassphrase gets the passphrase of a file of keys.
type AskPassphrase func() (string, error)

// SetPassphrase writes an authority's key anew under a passphrase, or in the clear if that is empty.
func (id *Identity) SetPassphrase(passphrase string) error {
	if err := id.Expect(Authority); err != nil {
		return err
	}
	id.passphrase = passphrase
	return id.writeKeys()
}

func isEncrypted(file []byte) bool { return bytes.Contains(file, []byte(armor.Header)) }

func encryptKeys(text []byte, passphrase string) ([]byte, error) {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, err
	}
	var file bytes.Buffer
	armored := armor.NewWriter(&file)
	encrypting, err := age.Encrypt(armored, recipient)
	if err != nil {
		return nil, err
	}
	_, err = encrypting.Write(text)
	err = errors.Join(err, encrypting.Close(), armored.Close())
	return file.Bytes(), err
}

func decryptKeys(dir string, file []byte, ask AskPassphrase) ([]byte, error) {
	if ask == nil {
		return nil, fmt.Errorf("%s holds an authority's key, which has a passphrase and stays offline: use another identity", dir)
	}
	passphrase, err := ask()
	if err != nil {
		return nil, err
	}
	wrong := fmt.Errorf("that is not the passphrase of %s, and nothing was changed", dir)
	key, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, wrong // it is empty
	}
	decrypting, err := age.Decrypt(armor.NewReader(bytes.NewReader(plainPEM(file))), key)
	if errors.Is(err, age.ErrIncorrectIdentity) {
		return nil, wrong
	}
	if err != nil {
		return nil, errKeysDamaged(dir)
	}
	text, err := io.ReadAll(decrypting)
	if err != nil {
		return nil, errKeysDamaged(dir)
	}
	return text, nil
}
