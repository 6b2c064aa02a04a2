"""The hard cases: clusters that forget keys within seconds, split their firms, and run sagas in both languages."""
