//! Replicas of kernels: consensus, the gate, streams and recovery, without I/O.
