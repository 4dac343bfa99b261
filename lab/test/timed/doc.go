// Package timed checks the promises about time at their full size. Its tests run one by one, and need the machine to themselves.
package timed
