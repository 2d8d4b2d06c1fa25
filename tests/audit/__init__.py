"""An audit of the promises from outside: see docs/audit.md."""
