package datapath

import "fmt"

// ClaimKeys returns the keys with which the front takes claims: see bpf/failover/claim.h.
func (f *Front) ClaimKeys() (stored, next [16]byte) {
	_ = f.objects.ClaimKeys.Lookup(uint32(0), &stored) // an array always has them
	_ = f.objects.ClaimKeys.Lookup(uint32(1), &next)
	return stored, next
}

// OfferClaimKey has the front take claims that are signed with next, as well as with the stored key.
func (f *Front) OfferClaimKey(next [16]byte) error { return f.setClaimKey(1, next) }

// SettleClaimKey ends the older key, once the store has the one that was offered.
func (f *Front) SettleClaimKey() error {
	_, next := f.ClaimKeys()
	return f.setClaimKey(0, next)
}

func (f *Front) setClaimKey(which uint32, key [16]byte) error {
	if err := f.objects.ClaimKeys.Put(which, key); err != nil {
		return fmt.Errorf("set the key for claims: %w", err)
	}
	return nil
}
