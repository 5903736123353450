package config

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/term"
)

// PassphraseVariable is the environment variable that names a passphrase file.
const PassphraseVariable = "CUSTODY_PASSPHRASE_FILE"

// ReadPassphrase returns the first line of passphraseFile or, if that is empty,
// of the file in $CUSTODY_PASSPHRASE_FILE. Without either it calls PromptPassphrase.
func ReadPassphrase(passphraseFile, prompt string) (string, error) {
	path := cmp.Or(passphraseFile, os.Getenv(PassphraseVariable))
	if path == "" {
		return PromptPassphrase(prompt)
	}
	return LoadFile(path, func(data []byte) (string, error) {
		line, _, _ := strings.Cut(string(trimByteOrderMark(data)), "\n")
		return requirePassphrase(strings.TrimSuffix(line, "\r"))
	})
}

// PromptPassphrase reads a passphrase, without echo, from the terminal on stdin.
func PromptPassphrase(prompt string) (string, error) {
	stdin := int(os.Stdin.Fd())
	if !term.IsTerminal(stdin) {
		return "", fmt.Errorf("stdin is not a terminal and no passphrase file is given; set %s", PassphraseVariable)
	}
	fmt.Fprintf(os.Stderr, "%s: ", prompt)
	passphrase, err := term.ReadPassword(stdin)
	fmt.Fprintln(os.Stderr)
	if err != nil {
		return "", fmt.Errorf("read passphrase: %w", err)
	}
	return requirePassphrase(string(passphrase))
}

func requirePassphrase(passphrase string) (string, error) {
	if passphrase == "" {
		return "", errors.New("passphrase is empty")
	}
	return passphrase, nil
}
