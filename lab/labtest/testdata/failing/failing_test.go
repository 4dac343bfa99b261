package failing

import "testing"

func TestPasses(t *testing.T) { t.Log("nothing is wrong") }

func TestFails(t *testing.T) {
	t.Error("the first\nof several lines")
	t.Log("the lab's logs")
}

func TestHasAPartThatFails(t *testing.T) {
	t.Run("the part", func(t *testing.T) { t.Fatal("the second") })
}

func TestPanics(*testing.T) { panic("the third") }
