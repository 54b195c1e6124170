//go:build !linux

package ingest

func reserveDescriptors(uint64) {}
