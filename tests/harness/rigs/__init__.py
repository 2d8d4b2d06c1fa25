"""What the system tests of one subject share."""
