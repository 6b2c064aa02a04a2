"""Runs real clusters, makes them fail, and writes down what happened. Nothing here gives a verdict."""
