"""The same check on a fleet at its peak: recorders shop, a conductor plays the providers, and judges share the work."""
