"""The logs of Delta Lake and Apache Iceberg tables. Workers never open them."""
