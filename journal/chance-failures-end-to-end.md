# Failures by chance in the end-to-end tests
