// Package tokens says who may call a gateway, and with which routes, keys and request IDs.
package tokens

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/httpauth"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// RouteGroup names routes that confer the same power.
type RouteGroup string

// The route groups. Every token may use a route without one.
const (
	RoutesPay        RouteGroup = "pay"
	RoutesCancel     RouteGroup = "cancel"
	RoutesReceipts   RouteGroup = "receipts"
	RoutesAllowances RouteGroup = "allowances"
	RoutesKeys       RouteGroup = "keys"
)

// DefaultName is the name of the token in token_file, which has no restriction.
const DefaultName = "default"

// maxTokens bounds the series of the gateway's metrics.
const maxTokens = 1000

var routeGroups = []RouteGroup{RoutesPay, RoutesCancel, RoutesReceipts, RoutesAllowances, RoutesKeys}

// Token is the scope of one bearer token. It is immutable.
type Token struct {
	Name string
	// ExpiresAt is zero for the token with DefaultName.
	ExpiresAt time.Time

	routes          []RouteGroup
	keys            governance.KeySet
	requestIDPrefix string
}

// Set finds a token by its hash.
type Set map[httpauth.TokenHash]*Token

// IsRestricted is false for the token with DefaultName.
func (t *Token) IsRestricted() bool { return t.Name != DefaultName }

// IsExpired is true from ExpiresAt on.
func (t *Token) IsExpired(now time.Time) bool { return t.IsRestricted() && !now.Before(t.ExpiresAt) }

// CheckRoutes accepts the empty group.
func (t *Token) CheckRoutes(group RouteGroup) error {
	if t.IsRestricted() && group != "" && !slices.Contains(t.routes, group) {
		return fmt.Errorf("token %q lacks the routes %q", t.Name, group)
	}
	return nil
}

// CheckKey returns an error for a key outside the scope.
func (t *Token) CheckKey(keyID string) error {
	if t.IsRestricted() && !t.keys.ContainsKey(keyID) {
		return fmt.Errorf("token %q may not use key_id %.64q", t.Name, keyID)
	}
	return nil
}

// CheckRequestID returns an error, which names field, for an ID without the token's prefix.
func (t *Token) CheckRequestID(field, requestID string) error {
	if !strings.HasPrefix(requestID, t.requestIDPrefix) {
		return fmt.Errorf("token %q needs the prefix %q in %s", t.Name, t.requestIDPrefix, field)
	}
	if canonical := receipt.CanonicalizeRequestID(requestID); !strings.HasPrefix(canonical, t.requestIDPrefix) {
		return fmt.Errorf("token %q needs the prefix %q in %s, whose UUID the log indexes as %s", t.Name, t.requestIDPrefix, field, canonical)
	}
	return nil
}

// AddDefault adds the content of token_file, unless that is empty.
func (s Set) AddDefault(token string) error {
	if token == "" {
		return nil
	}
	return s.addToken(httpauth.HashToken(token), &Token{Name: DefaultName})
}

func (s Set) addToken(hash httpauth.TokenHash, token *Token) error {
	if other := s[hash]; other != nil {
		return fmt.Errorf("the tokens %q and %q are equal, so their scope is ambiguous", other.Name, token.Name)
	}
	s[hash] = token
	return nil
}

// LoadSet reads token_file and scoped_tokens_file.
func LoadSet(configuration *config.Gateway) (Set, error) {
	set, err := config.LoadFile(configuration.ScopedTokensFile, ParseSet)
	if errors.Is(err, fs.ErrNotExist) && !configuration.NeedsScopedTokens {
		set = Set{}
	} else if err != nil {
		return nil, fmt.Errorf("scoped_tokens_file: %w", err)
	}
	if configuration.TokenFile == "" {
		return set, set.AddDefault(configuration.Token)
	}
	token, err := config.LoadPrivateToken(configuration.TokenFile)
	if err != nil {
		return nil, fmt.Errorf("token_file: %w", err)
	}
	return set, set.AddDefault(token)
}

// ParseSet reads the content of a scoped_tokens_file.
func ParseSet(data []byte) (Set, error) {
	entries, err := config.ParseScopedTokens(data)
	if err != nil {
		return nil, err
	}
	if len(entries) > maxTokens {
		return nil, fmt.Errorf("it has %d tokens, the limit is %d", len(entries), maxTokens)
	}
	set, names := Set{}, map[string]bool{DefaultName: true}
	for _, entry := range entries {
		token, hash, err := parseToken(entry)
		if err == nil && names[entry.Name] {
			err = errors.New("the name is in use")
		}
		if err != nil {
			return nil, fmt.Errorf("token %.64q: %w", entry.Name, err)
		}
		names[entry.Name] = true
		if err := set.addToken(hash, token); err != nil {
			return nil, err
		}
	}
	return set, nil
}

func parseToken(entry config.ScopedToken) (token *Token, hash httpauth.TokenHash, err error) {
	token = &Token{Name: entry.Name, ExpiresAt: entry.ExpiresAt, requestIDPrefix: entry.RequestIDPrefix}
	decoded, err := hex.DecodeString(entry.SHA256)
	copy(hash[:], decoded)
	switch {
	case err != nil || len(decoded) != len(hash) || hash == httpauth.TokenHash{}:
		return nil, hash, errors.New("sha256 must be the token's hash, as 64 hexadecimal digits")
	case len(entry.Routes) == 0:
		return nil, hash, fmt.Errorf("routes is empty, expected some of %q", routeGroups)
	case len(entry.Keys) == 0:
		return nil, hash, fmt.Errorf("keys is empty, expected key IDs, ranges, PREFIX*, or %s for all keys", governance.AllKeys)
	case entry.ExpiresAt.IsZero():
		return nil, hash, errors.New("expires_at is required")
	case protocol.ValidateRequestID(entry.RequestIDPrefix+"0") != nil:
		return nil, hash, fmt.Errorf("request_id_prefix is %.140q, which starts no valid request ID", entry.RequestIDPrefix)
	}
	for _, name := range entry.Routes {
		if !slices.Contains(routeGroups, RouteGroup(name)) {
			return nil, hash, fmt.Errorf("routes has %.40q, expected some of %q", name, routeGroups)
		}
		token.routes = append(token.routes, RouteGroup(name))
	}
	if token.keys, err = governance.ParseKeySet(entry.Keys); err != nil {
		return nil, hash, fmt.Errorf("keys: %w", err)
	}
	return token, hash, protocol.ValidateName("name", entry.Name)
}

// CreateToken writes a new random token to tokenPath, and adds its hash and scope to the file at listPath.
// After an error it has changed neither.
func CreateToken(listPath, tokenPath string, scope config.ScopedToken) error {
	token := rand.Text() + rand.Text()
	hash := httpauth.HashToken(token)
	scope.SHA256 = hex.EncodeToString(hash[:])
	if err := config.CreateFile(tokenPath, []byte(token+"\n"), config.SecretMode); err != nil {
		return err
	}
	err := config.AppendScopedToken(listPath, scope, func(content []byte) error {
		_, err := ParseSet(content)
		return err
	})
	if err != nil {
		return errors.Join(fmt.Errorf("add the token to %s: %w", listPath, err), os.Remove(tokenPath))
	}
	return nil
}
