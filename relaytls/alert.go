package relaytls

import (
	"crypto/tls"
	"net"
)

const (
	alertCloseNotify       tls.AlertError = 0
	alertUnexpectedMessage tls.AlertError = 10
	alertBadRecordMAC      tls.AlertError = 20
	alertRecordOverflow    tls.AlertError = 22
	alertIllegalParameter  tls.AlertError = 47
	alertDecodeError       tls.AlertError = 50
	alertProtocolVersion   tls.AlertError = 70
	alertInternalError     tls.AlertError = 80
	alertUserCanceled      tls.AlertError = 90
	alertNoRenegotiation   tls.AlertError = 100
)

const (
	levelWarning = 1
	levelFatal   = 2
)

// alertMessage returns the content of the record that carries alert.
func alertMessage(alert tls.AlertError) []byte {
	if alert == alertCloseNotify || alert == alertNoRenegotiation {
		return []byte{levelWarning, byte(alert)}
	}
	return []byte{levelFatal, byte(alert)}
}

// receiveAlert takes in the content of an alert record.
func (c *Conn) receiveAlert(content []byte) error {
	if len(content) != 2 {
		return c.abort(alertDecodeError)
	}
	level, alert := content[0], tls.AlertError(content[1])
	switch {
	case alert == alertCloseNotify:
		c.peerClosed = true
		return nil
	case alert == alertUserCanceled, level == levelWarning && !c.in.suite.tls13:
		return nil
	}
	err := &net.OpError{Op: "remote error", Err: alert}
	c.guard.LastWords(c.inner, func() { c.writeErr, c.brokenByPeer = err, true })
	return err
}

// abort sends an alert for bad input, and ends both directions.
func (c *Conn) abort(alert tls.AlertError) error {
	err := &net.OpError{Op: "local error", Err: alert}
	c.guard.LastWords(c.inner, func() {
		_ = c.sendControl(typeAlert, alertMessage(alert))
		c.writeErr, c.brokenByPeer = err, true
	})
	return err
}
