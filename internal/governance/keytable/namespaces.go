package keytable

// members has the keys of one namespace, in ascending order.
type members struct {
	numbers array[Number]
	count   int
}

func (m *members) addNumber(number Number) {
	m.numbers.grow(m.count + 1)
	*m.numbers.get(uint32(m.count)) = number
	m.count++
}

type namespaceSet map[uint32]*members

func (s namespaceSet) getMembers(namespace uint32) *members {
	if s[namespace] == nil {
		s[namespace] = new(members)
	}
	return s[namespace]
}

// CountInNamespace returns the number of keys with the given Namespace. It may run
// on any goroutine that excludes Add.
func (t *Table) CountInNamespace(namespace uint32) int {
	if found := t.namespaces[namespace]; found != nil {
		return found.count
	}
	return 0
}

// ListInNamespace returns at most limit keys with the given Namespace, from offset
// in the order of activation. It may run on any goroutine that excludes Add.
func (t *Table) ListInNamespace(namespace uint32, offset, limit int) (numbers []Number) {
	count := t.CountInNamespace(namespace)
	for position := max(offset, 0); position < count && len(numbers) < limit; position++ {
		numbers = append(numbers, *t.namespaces[namespace].numbers.get(uint32(position)))
	}
	return numbers
}
