"""What every process needs from the operating system: set-up, threads, durable files and metrics."""
