"""What is minimized: the penalty, and the coordinates in which the nodes exchange derivatives."""
