"""The sums and samples that workers compute for the metrics and for `validation`."""
