"""Clusters whose actors are destroyed, mended, upgraded, guarded and restored."""
