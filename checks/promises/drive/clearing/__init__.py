"""Requests that wait, are cancelled and move amounts among many, with feeds and closes."""
