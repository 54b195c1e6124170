package main

import "testing"

func TestClimbEndsWithinAStepOfTheLimit(t *testing.T) {
	for _, limit := range []int{0, 50, 120, 2999, 3000, 3299, 20000} {
		tried := map[int]bool{}
		held, err := climb(3000, 1.1, func(towers int) (bool, error) {
			if tried[towers] || towers%perConnection != 0 {
				t.Fatalf("limit %d: tried %d towers after %v", limit, towers, tried)
			}
			tried[towers] = true
			return towers <= limit, nil
		})
		if err != nil || held > limit || float64(held+perConnection)*1.1 < float64(limit) || held > 0 && !tried[held] {
			t.Errorf("limit %d: found %d, %v", limit, held, err)
		}
	}
}
