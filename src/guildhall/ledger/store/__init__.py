"""The files of one replica: record segments, snapshots, weights, checkpoints and assets."""
