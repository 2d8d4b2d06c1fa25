"""An audit of the promises from outside: see docs/internals/audit.md."""
