package grip

import (
	"crypto/subtle"
	"errors"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// A Secret is shared by the proxy and its backend. Each proves itself to the other with it.
type Secret []byte

// requestUse marks a Grip-Sig. It is not an audience, since libraries refuse one that they do not expect.
const requestUse = "grip-sig"

type claims struct {
	jwt.RegisteredClaims
	Use any `json:"use,omitempty"`
}

// Sign returns a token that may publish, as a backend's library makes it.
func (s Secret) Sign(issuer string) string { return s.sign(issuer, nil) }

// SignRequest returns a value for Grip-Sig. That may not publish, since any page that reflects its request gives it away.
func (s Secret) SignRequest(issuer string) string { return s.sign(issuer, requestUse) }

func (s Secret) sign(issuer string, use any) string {
	c := claims{jwt.RegisteredClaims{Issuer: issuer, ExpiresAt: jwt.NewNumericDate(time.Now().Add(time.Hour))}, use}
	token, _ := jwt.NewWithClaims(jwt.SigningMethodHS256, c).SignedString([]byte(s)) // HMAC takes any key
	return token
}

// Check accepts a token that the secret has signed and that has yet to expire, or the secret itself.
func (s Secret) Check(token string) error {
	_, err := s.parse(token)
	return err
}

// CheckPublisher is Check, but refuses a Grip-Sig.
func (s Secret) CheckPublisher(token string) error {
	c, err := s.parse(token)
	if err == nil && c["use"] == requestUse {
		return errors.New("this is the proxy's own Grip-Sig")
	}
	return err
}

func (s Secret) parse(token string) (jwt.MapClaims, error) {
	c := jwt.MapClaims{}
	if subtle.ConstantTimeCompare([]byte(token), s) == 1 {
		return c, nil
	}
	_, err := jwt.ParseWithClaims(token, c, func(*jwt.Token) (any, error) { return []byte(s), nil },
		jwt.WithValidMethods([]string{"HS256"}), jwt.WithExpirationRequired())
	return c, err
}
