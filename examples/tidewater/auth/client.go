package auth

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
)

const (
	// MaxCalls is how many connections a Client keeps, and so how many calls
	// it can make at once.
	MaxCalls = 16

	callTimeout = 2 * time.Second
)

// A Client calls the service over a small pool of connections, so that a login
// storm costs no descriptors.
type Client struct {
	addr string
	http *http.Client
}

// NewClient returns a client of the service at addr.
func NewClient(addr string) *Client {
	transport := &http.Transport{MaxConnsPerHost: MaxCalls, MaxIdleConnsPerHost: MaxCalls}
	return &Client{addr: addr, http: &http.Client{Transport: transport}}
}

// Login makes one call, and returns the new session. After an error it is safe
// to call again with the same attempt, from any gateway.
func (c *Client) Login(ctx context.Context, user, attempt string) (session string, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	query := url.Values{"user": {user}, "attempt": {attempt}}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.addr+"/login?"+query.Encode(), nil)
	if err != nil {
		return "", err
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, 256))
	if err != nil {
		return "", err
	}
	if resp.StatusCode != http.StatusOK {
		return "", fmt.Errorf("auth: %s: %s", resp.Status, body)
	}
	return string(body), nil
}
