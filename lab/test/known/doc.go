// Package known shows those of the README's known issues that need a fleet. Each test
// is expected to fail in one way. When its bug is fixed, it moves to the suite for its subject.
package known
