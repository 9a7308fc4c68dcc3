"""For each shape of example, the way from a row to samples. A TaskKind names its reader."""
